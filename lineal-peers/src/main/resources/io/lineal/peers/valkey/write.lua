-- Applies one write to the hash KEYS[1], whose field 'v' is its version. A tombstone has only 'v'.
-- ARGV: the operation, the condition of WriteRequest, then field names and values.
-- Returns the outcome (the ordinal of ValkeyClient.Outcome), the version, and 1 if present.
local UNCONDITIONAL, IF_ABSENT, IF_PRESENT = -1, -2, -3
local COMMITTED, UNCHANGED, CONDITION_FAILED = 0, 1, 2

local key, operation, condition = KEYS[1], ARGV[1], tonumber(ARGV[2])
local version = tonumber(server.call('HGET', key, 'v')) or 0
if condition ~= UNCONDITIONAL or operation == 'DELETE' then
  local present = server.call('HLEN', key) > 1
  if condition ~= UNCONDITIONAL and condition ~= version
      and condition ~= (present and IF_PRESENT or IF_ABSENT) then
    return {CONDITION_FAILED, version, present and 1 or 0}
  end
  if operation == 'DELETE' and not present then
    return {UNCHANGED, version, 0}
  end
end
if operation ~= 'UPDATE' then
  server.call('DEL', key)
end
server.call('HSET', key, 'v', version + 1, unpack(ARGV, 3))
return {COMMITTED, version + 1, operation == 'DELETE' and 0 or 1}
