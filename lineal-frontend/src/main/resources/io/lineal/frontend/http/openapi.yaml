openapi: 3.1.0
info:
  title: Lineal HTTP API
  version: "1"
  description: >-
    Any storage node of a site answers for any key. Every GET also accepts HEAD. An unknown query
    parameter is an error. Request bodies are JSON, whatever their Content-Type.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: /
security:
  - token: []
  - {}
paths:
  /v1/records/{key}:
    parameters:
      - $ref: "#/components/parameters/Key"
      - $ref: "#/components/parameters/Session"
      - $ref: "#/components/parameters/IfMatch"
      - $ref: "#/components/parameters/IfNoneMatch"
      - $ref: "#/components/parameters/Timeout"
      - $ref: "#/components/parameters/Encoding"
      - $ref: "#/components/parameters/NameEncoding"
    get:
      operationId: getRecord
      summary: Read a record
      parameters:
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/Fields"
        - name: min_version
          in: query
          description: The lowest acceptable version.
          schema: {type: integer, format: int64, minimum: 0}
      responses:
        "200": {$ref: "#/components/responses/Record"}
        "304": {description: If-None-Match names the version that was read.}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Problem"}
        "412": {$ref: "#/components/responses/ConditionFailed"}
        "503": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: replaceRecord
      summary: Replace all fields and aliases
      parameters:
        - $ref: "#/components/parameters/Alias"
        - $ref: "#/components/parameters/Sites"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/TimeToLive"
        - $ref: "#/components/parameters/TimeToLiveCondition"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Fields"}
      responses: &writeResponses
        "200": {$ref: "#/components/responses/Record"}
        "412": {$ref: "#/components/responses/ConditionFailed"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/UnknownOutcome"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: updateRecord
      summary: Set fields and remove those that are null, atomically
      parameters:
        - $ref: "#/components/parameters/Alias"
        - name: remove_alias
          in: query
          description: An alias to remove. Repeatable.
          schema: {$ref: "#/components/schemas/Aliases"}
        - $ref: "#/components/parameters/Sites"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/TimeToLive"
        - $ref: "#/components/parameters/TimeToLiveCondition"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              maxProperties: 1024
              additionalProperties: {type: [string, "null"]}
      responses: *writeResponses
    delete:
      operationId: deleteRecord
      summary: Delete a record
      parameters:
        - $ref: "#/components/parameters/Sites"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses: *writeResponses
  /v1/aliases/{alias}:
    get:
      operationId: getRecordByAlias
      summary: Read the record that has an alias. Conditional headers are ignored
      parameters:
        - {name: alias, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/Fields"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Encoding"
        - $ref: "#/components/parameters/NameEncoding"
      responses:
        "200": {$ref: "#/components/responses/Record"}
        "404": {$ref: "#/components/responses/Problem"}
        "503": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/move/{key}:
    post:
      operationId: moveRecord
      summary: Change a record's master site
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/Sites"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Timeout"
        - {name: site, in: query, required: true, schema: {type: string}}
      responses: *writeResponses
  /v1/increment/{key}:
    post:
      operationId: incrementField
      summary: Add to an integer field. The status is 409 if it is not one, or would overflow
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/Sites"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/TimeToLive"
        - $ref: "#/components/parameters/TimeToLiveCondition"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/NameEncoding"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              minProperties: 1
              maxProperties: 1
              additionalProperties: {type: [integer, string], format: int64}
      responses: *writeResponses
  /v1/set-if-absent/{key}:
    post:
      operationId: setFieldIfAbsent
      summary: Set a field unless the record has it
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/Sites"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/TimeToLive"
        - $ref: "#/components/parameters/TimeToLiveCondition"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Encoding"
        - $ref: "#/components/parameters/NameEncoding"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              minProperties: 1
              maxProperties: 1
              additionalProperties: {type: string}
      responses: *writeResponses
  /v1/multi-get:
    post:
      operationId: getRecords
      summary: Read up to 1,000 records independently
      parameters:
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/Fields"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Encoding"
        - $ref: "#/components/parameters/NameEncoding"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                keys: {type: array, maxItems: 1000, items: {type: string}}
              additionalProperties: false
      responses:
        "200":
          description: One element for each key, in request order.
          content:
            application/json:
              schema:
                type: object
                required: [records]
                properties:
                  records:
                    type: array
                    items:
                      oneOf:
                        - $ref: "#/components/schemas/Record"
                        - $ref: "#/components/schemas/FailedRead"
        default: {$ref: "#/components/responses/Problem"}
  /v1/records:
    get:
      operationId: scanRecords
      summary: List the records of this site, one page at a time
      parameters:
        - {name: cursor, in: query, description: The previous next_cursor., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - $ref: "#/components/parameters/Encoding"
        - $ref: "#/components/parameters/NameEncoding"
      responses:
        "200":
          description: A page, which may be empty before the end. At the end, next_cursor is null.
          content:
            application/json:
              schema:
                type: object
                required: [records, next_cursor]
                properties:
                  records: {type: array, items: {$ref: "#/components/schemas/Record"}}
                  next_cursor: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/feed:
    post:
      operationId: readFeed
      summary: Read the changes after a position
      parameters:
        - name: start
          in: query
          description: Where a consumer without a position starts.
          schema: {type: string, enum: [snapshot, current], default: snapshot}
        - name: part
          in: query
          description: I/N selects the I-th of N equal ranges of the partitions.
          schema: {type: string, pattern: "^[0-9]+/[0-9]+$", default: 1/1}
        - name: wait_ms
          in: query
          description: How long to wait for a change.
          schema: {type: integer, minimum: 0, maximum: 2000, default: 0}
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                position: {type: [string, "null"]}
              additionalProperties: false
      responses:
        "200":
          description: The next events, and the position after them.
          content:
            application/json:
              schema:
                type: object
                required: [position, current, unavailable_partitions, events]
                properties:
                  position: {type: string}
                  current: {type: boolean, description: The position covers all that this site has applied.}
                  watermark: {type: string, format: date-time}
                  unavailable_partitions: {type: array, items: {type: integer}}
                  events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: List the storage nodes of this site
      responses:
        "200":
          description: The members, whether they are up or not.
          content:
            application/json:
              schema:
                type: object
                properties:
                  site: {type: string}
                  partition_count: {type: integer}
                  finalized: {type: boolean, description: False while nodes may run the previous release.}
                  nodes:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        address: {type: string, description: The host and port of its HTTP API.}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/locate/{key}:
    get:
      operationId: locateRecord
      summary: Show a key's master and its version at every replica
      parameters:
        - $ref: "#/components/parameters/Key"
      responses:
        "200":
          description: The version and master_site are those of the newest replica that answered.
          content:
            application/json:
              schema:
                type: object
                properties:
                  key: {type: string}
                  slot: {type: integer}
                  partition: {type: integer}
                  version: {type: integer, format: int64}
                  master_site: {type: string}
                  replicas: {type: array, items: {$ref: "#/components/schemas/ReplicaVersion"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/replica/{key}:
    get:
      operationId: getReplicaVersion
      summary: Show a key's version at this node
      parameters:
        - $ref: "#/components/parameters/Key"
      responses:
        "200":
          description: The state of this node's replica.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ReplicaVersion"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: getNodeStatus
      summary: Show this node and its replicas
      responses:
        "200": {$ref: "#/components/responses/Status"}
  /v1/cluster:
    get:
      operationId: getClusterStatus
      summary: Show the storage nodes of all sites
      responses:
        "200": {$ref: "#/components/responses/Status"}
  /v1/hot-keys:
    get:
      operationId: listHotKeys
      summary: List the most requested keys of the last minute
      parameters:
        - $ref: "#/components/parameters/Scope"
        - $ref: "#/components/parameters/EntryLimit"
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/slow-requests:
    get:
      operationId: listSlowRequests
      summary: List slow requests of the last ten minutes, with what they waited for
      parameters:
        - $ref: "#/components/parameters/Scope"
        - $ref: "#/components/parameters/EntryLimit"
        - {name: min_ms, in: query, schema: {type: integer, minimum: 0, default: 0}}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/history:
    get:
      operationId: getHistory
      summary: Show the counters of the last five minutes
      parameters:
        - $ref: "#/components/parameters/Scope"
      responses:
        "200": {$ref: "#/components/responses/Status"}
  /health/live:
    get:
      operationId: checkLiveness
      responses:
        "200": {$ref: "#/components/responses/Status"}
  /health/ready:
    get:
      operationId: checkReadiness
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "503": {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      responses:
        "200":
          description: The Prometheus text format.
          content:
            text/plain:
              schema: {type: string}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: >-
        Required by a secured cluster, except under /health. The answer is 401 without a valid
        token, and 403 if its identity lacks a right.
  parameters:
    Alias:
      name: alias
      in: query
      description: An alias to add. Repeatable. If another record has it, the status is 409, with the code alias_taken.
      schema: {$ref: "#/components/schemas/Aliases"}
    Scope:
      name: scope
      in: query
      description: With cluster, the answer lists that of every storage node in `nodes`.
      schema: {type: string, enum: [node, cluster], default: node}
    EntryLimit:
      name: limit
      in: query
      description: The most entries of each node.
      schema: {type: integer, minimum: 1, maximum: 200, default: 20}
    Key:
      name: key
      in: path
      required: true
      description: 1 to 1,024 bytes, percent-encoded.
      schema: {type: string}
    Session:
      name: Lineal-Session
      in: header
      description: The token of the user's previous response. Reads with it never go backwards, except at any.
      schema: {type: string}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: >-
        A version 7 UUID, or UNIX_MILLIS:TEXT. For 60 s from that time, every repeat of the write gets
        the first result. Another write with the same key gets 422, and every refusal is a 504.
      schema: {type: string}
    IfMatch:
      name: If-Match
      in: header
      description: A quoted version, or * for a record that is present.
      schema: {type: string}
    IfNoneMatch:
      name: If-None-Match
      in: header
      description: An asterisk for a record that is absent. A read also takes a quoted version.
      schema: {type: string}
    Consistency:
      name: consistency
      in: query
      description: >-
        Without it a read is at latest, or at the operator's default, even with a session token.
        The response's Lineal-Consistency header has the level at which it was served.
      schema: {type: string, enum: [any, monotonic, latest]}
    Fields:
      name: fields
      in: query
      description: The fields to return; all by default.
      explode: false
      schema: {type: array, items: {type: string}}
    Sites:
      name: sites
      in: query
      description: How many sites must commit the write before it is acknowledged; 1, or the operator's default.
      schema: {type: integer, minimum: 1}
    TimeToLive:
      name: ttl_seconds
      in: query
      description: The seconds until the record expires; or never, the default of PUT; or keep, that of other writes.
      schema: {type: string, pattern: "^([1-9][0-9]*|never|keep)$"}
    TimeToLiveCondition:
      name: ttl_if
      in: query
      description: When ttl_seconds applies. The rest of the write applies anyway.
      schema: {type: string, enum: [always, unset, set, later, earlier, set_and_earlier], default: always}
    Timeout:
      name: timeout_ms
      in: query
      schema: {type: integer, minimum: 1, maximum: 10000, default: 2000}
    Encoding:
      name: encoding
      in: query
      description: The representation of field values.
      schema: {type: string, enum: [utf8, base64], default: utf8}
    NameEncoding:
      name: name_encoding
      in: query
      description: The representation of field names, and of the keys in a multi-get's body.
      schema: {type: string, enum: [utf8, base64], default: utf8}
  responses:
    Record:
      description: The record, for a read; its key, version and master, for a write.
      headers:
        ETag: {description: The quoted version., schema: {type: string}}
        Lineal-Session: {description: The token for the next request., schema: {type: string}}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Record"}
    Status:
      description: A status document.
      content:
        application/json:
          schema: {type: object}
    Problem:
      description: An error.
      content: &problemContent
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    NotFound:
      description: The record is absent. Its version is 0 if it never existed.
      content: *problemContent
    ConditionFailed:
      description: The condition does not hold. The body has the current version.
      content: *problemContent
    Refused:
      description: The request was not and will not be applied.
      content: *problemContent
    UnknownOutcome:
      description: The write was applied once or not at all.
      content: *problemContent
  schemas:
    Aliases:
      type: array
      maxItems: 16
      items: {type: string, minLength: 1, maxLength: 512}
    Fields:
      type: object
      maxProperties: 1024
      additionalProperties: {type: string}
    Record:
      type: object
      required: [version, master_site]
      properties:
        key: {type: string}
        key_base64: {type: string, description: Replaces key if the key is not UTF-8.}
        version: {type: integer, format: int64}
        master_site: {type: string}
        expires_at: {type: string, format: date-time, description: Absent if the record does not expire.}
        aliases: {$ref: "#/components/schemas/Aliases"}
        fields: {$ref: "#/components/schemas/Fields"}
        value: {type: integer, format: int64, description: The result of an increment.}
        changed: {type: boolean, description: Whether a set-if-absent has set its field.}
    Event:
      type: object
      required: [type]
      description: Every type but skip also has the members of a Record.
      properties:
        type: {type: string, enum: [replace, update, delete, skip]}
        partition: {type: integer, description: That of a skip.}
        removed: {type: array, items: {type: string}, description: The fields that an update removed.}
        encoding: {const: base64, description: Present if the field names and values are base64.}
        time: {type: string, format: date-time}
        snapshot: {type: boolean}
    FailedRead:
      type: object
      required: [error]
      properties:
        key: {type: string}
        key_base64: {type: string}
        error: {$ref: "#/components/schemas/Problem"}
    ReplicaVersion:
      type: object
      properties:
        site: {type: string}
        node: {type: string}
        version: {type: integer, format: int64}
        present: {type: boolean}
        master_site: {type: string}
        error: {type: string, description: Why the replica did not answer.}
    Problem:
      type: object
      required: [title, status, code, detail]
      properties:
        alias: {type: string, description: For alias_taken.}
        title: {type: string}
        status: {type: integer}
        code: {type: string}
        detail: {type: string}
        refusal: {type: string, description: The code with which this attempt of a write with an Idempotency-Key was refused.}
        key: {type: string}
        version: {type: integer, format: int64}
        master_site: {type: string}
