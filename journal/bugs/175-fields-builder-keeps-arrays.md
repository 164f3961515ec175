# 175. `FieldsBuilder` kept its caller's arrays

State: fixed

A lead, confirmed by a model tester of the clients: a buffer that was reused before `build()` gave two fields the last value.

**Fix.** It copies names and values, which costs one more copy of each written value.

**Test.** `ClientOperationsTest.fieldsBuilderIsUnaffectedByAReusedBuffer`.
