// Runs the calls that SdkDriver.java sends as JSON Lines on the installed TypeScript SDK.
// Names on the wire are those of the Python SDK.
import { createInterface } from "node:readline";
import { LinealClient, RecordOperations } from "@lineal/client";

const CALLBACKS = {
  append: (record) => ({ fields: { text: `${record?.fields.text ?? ""}x` } }),
  rename: (record) => ({ addAliases: [`${record.key}:new`], removeAliases: record.aliases, ttlSeconds: 3600 }),
  delete: () => "delete",
  nothing: () => undefined,
};

const handles = [];

const toCamelCase = (name) => name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
const toSnakeCase = (name) => name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);

function convertOptions(options) {
  return Object.fromEntries(
    Object.entries(options).map(([name, value]) =>
      name === "timeout" ? ["timeoutMs", value * 1000] : [toCamelCase(name), value],
    ),
  );
}

function convertResult(value) {
  if (value instanceof RecordOperations || value?.[Symbol.asyncIterator]) {
    return handles.push(value) - 1;
  }
  if (typeof value === "bigint") {
    return String(value);
  }
  if (value instanceof Date) {
    return value.getTime();
  }
  if (Array.isArray(value)) {
    return value.map(convertResult);
  }
  if (typeof value !== "object") {
    return value ?? null;
  }
  return Object.fromEntries(
    Object.entries(value).map(([name, member]) => [
      toSnakeCase(name),
      name === "fields" ? member : convertResult(member),
    ]),
  );
}

async function runCall({ handle, method, arguments: values, options }) {
  const target = handles[handle];
  switch (method) {
    case "connect":
      return LinealClient.connect({ urls: values[0], ...convertOptions(options) });
    case "modify":
      return target.modify(values[0], CALLBACKS[values[1]], convertOptions(options));
    case "next":
      return (await target.next()).value;
    default:
      return target[toCamelCase(method)](...values, ...(Object.keys(options).length ? [convertOptions(options)] : []));
  }
}

function describeError(error) {
  const type = error instanceof TypeError || error instanceof RangeError ? "ArgumentError" : error.name;
  return { ...convertResult({ ...error }), type, message: error.message };
}

for await (const line of createInterface({ input: process.stdin })) {
  const call = JSON.parse(line);
  runCall(call)
    .then(
      (result) => ({ result: convertResult(result) }),
      (error) => ({ error: describeError(error) }),
    )
    .then((reply) => console.log(JSON.stringify({ id: call.id, ...reply })));
}
process.exit();
