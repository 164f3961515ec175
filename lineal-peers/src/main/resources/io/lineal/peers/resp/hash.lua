-- A record is a hash whose field 'v' is its version. A tombstone has only 'v'.
-- From ARGV[3] on are field names and values.

local function read_state(key, tests_presence)
  local version = tonumber(redis.call('HGET', key, 'v')) or 0
  return version, tests_presence and redis.call('HLEN', key) > 1
end

local function apply_write(key, operation, version)
  if operation ~= 'UPDATE' then
    redis.call('DEL', key)
  end
  redis.call('HSET', key, 'v', version, unpack(ARGV, 3))
end
