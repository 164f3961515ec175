-- Applies one write to KEYS[1]. The script of a RecordLayout precedes this one, and defines
-- read_state and apply_write.
-- ARGV: the operation, the condition of WriteRequest, then the layout's encoding of the fields.
-- Returns the outcome (the ordinal of RespClient.Outcome), the version, and 1 if present.
local UNCONDITIONAL, IF_ABSENT, IF_PRESENT = -1, -2, -3
local COMMITTED, UNCHANGED, CONDITION_FAILED = 0, 1, 2

local key, operation, condition = KEYS[1], ARGV[1], tonumber(ARGV[2])
local tests_presence = condition ~= UNCONDITIONAL or operation == 'DELETE'
local version, present = read_state(key, tests_presence)
if condition ~= UNCONDITIONAL and condition ~= version
    and condition ~= (present and IF_PRESENT or IF_ABSENT) then
  return {CONDITION_FAILED, version, present and 1 or 0}
end
if operation == 'DELETE' and not present then
  return {UNCHANGED, version, 0}
end
apply_write(key, operation, version + 1)
return {COMMITTED, version + 1, operation == 'DELETE' and 0 or 1}
