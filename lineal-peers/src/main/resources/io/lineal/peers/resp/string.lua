-- A record is a string: its version as a little-endian i64, then its fields in FieldsFormat.
-- A tombstone has only the version. ARGV[3] has the written fields, also in FieldsFormat.
-- USE_SETRANGE is defined before this script.
local VERSION_BYTES, HEADER_BYTES, ENTRY_HEADER_BYTES = 8, 6, 6
local record

local function read_state(key)
  record = redis.call('GET', key) or struct.pack('<i8', 0)
  return (struct.unpack('<i8', record)), #record > VERSION_BYTES
end

-- Returns the values of the fields that start at the 0-based index start of encoding, by name.
local function decode_fields(encoding, start, fields)
  local count, values_offset, entry_index = struct.unpack('<Hi4', encoding, start + 1)
  local value_index = start + values_offset + 1
  for _ = 1, count do
    local name_length, value_length, name_index = struct.unpack('<Hi4', encoding, entry_index)
    entry_index = name_index + name_length
    fields[encoding:sub(name_index, entry_index - 1)] =
        encoding:sub(value_index, value_index + value_length - 1)
    value_index = value_index + value_length
  end
  return fields
end

local function encode_fields(fields)
  local names, entries, values = {}, {}, {}
  for name in pairs(fields) do
    names[#names + 1] = name
  end
  table.sort(names)
  for index, name in ipairs(names) do
    entries[index] = struct.pack('<Hi4', #name, #fields[name]) .. name
    values[index] = fields[name]
  end
  local directory = table.concat(entries)
  return struct.pack('<Hi4', #names, HEADER_BYTES + #directory) .. directory .. table.concat(values)
end

-- Returns the 0-based offset in the record and the new value of each changed field, in turn, or nil
-- unless each has the name and length of a stored one. Both directories are sorted by name.
local function find_patches(changes)
  local count, values_offset, entry_index = struct.unpack('<Hi4', record, VERSION_BYTES + 1)
  local change_count, change_offset, change_index = struct.unpack('<Hi4', changes)
  local offset, patches = VERSION_BYTES + values_offset, {}
  for _ = 1, change_count do
    local name_length, change_length = struct.unpack('<Hi4', changes, change_index)
    local entry = changes:sub(change_index, change_index + ENTRY_HEADER_BYTES + name_length - 1)
    local match_index = record:find(entry, entry_index, true)
    while match_index and count > 0 and entry_index < match_index do
      local stored_name_length, length, name_index = struct.unpack('<Hi4', record, entry_index)
      count, entry_index, offset = count - 1, name_index + stored_name_length, offset + length
    end
    if count == 0 or entry_index ~= match_index then
      return nil
    end
    patches[#patches + 1] = offset
    patches[#patches + 1] = changes:sub(change_offset + 1, change_offset + change_length)
    change_index, change_offset = change_index + #entry, change_offset + change_length
  end
  return patches
end

local function apply_write(key, operation, version)
  local header, changes = struct.pack('<i8', version), ARGV[3]
  if operation ~= 'UPDATE' or #record == VERSION_BYTES then
    return redis.call('SET', key, header .. changes)
  end
  local patches = find_patches(changes)
  if not patches then
    local fields = decode_fields(changes, 0, decode_fields(record, VERSION_BYTES, {}))
    redis.call('SET', key, header .. encode_fields(fields))
  elseif USE_SETRANGE then
    redis.call('SETRANGE', key, '0', header)
    for index = 1, #patches, 2 do
      redis.call('SETRANGE', key, patches[index], patches[index + 1])
    end
  else
    local parts, offset = {header}, VERSION_BYTES
    for index = 1, #patches, 2 do
      parts[#parts + 1] = record:sub(offset + 1, patches[index])
      parts[#parts + 1] = patches[index + 1]
      offset = patches[index] + #patches[index + 1]
    end
    redis.call('SET', key, table.concat(parts) .. record:sub(offset + 1))
  end
end
