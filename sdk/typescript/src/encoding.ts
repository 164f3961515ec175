import type { Call } from "./transport.js";
import type { Fields, LinealRecord, PutOptions, ReadOptions, UpdateOptions, WriteResult } from "./types.js";

/** The options that are query parameters. An array repeats its parameter. */
const PARAMETER_BY_OPTION = new Map([
  ["consistency", "consistency"],
  ["minVersion", "min_version"],
  ["fields", "fields"],
  ["encoding", "encoding"],
  ["sites", "sites"],
  ["ttlSeconds", "ttl_seconds"],
  ["aliases", "alias"],
  ["addAliases", "alias"],
  ["removeAliases", "remove_alias"],
  ["cursor", "cursor"],
  ["limit", "limit"],
]);

type Options = ReadOptions & PutOptions & UpdateOptions & { cursor?: string; limit?: number };

export interface RecordJson {
  key?: string;
  key_base64?: string;
  version: number;
  master_site: string;
  fields?: Fields;
  aliases?: string[];
  expires_at?: string;
}

/** Throws for the first of `options`, because a misspelled condition must not be ignored. */
export function rejectOptions(options: object): void {
  for (const name of Object.keys(options)) {
    throw new TypeError(`unknown option ${name}`);
  }
}

/** Unlike `encodeURIComponent`, refuses undefined, which would become the key "undefined". */
export function encodePath(prefix: string, key: string): string {
  if (typeof key !== "string") {
    throw new TypeError(`the key or alias has the type ${typeof key}; expected a string`);
  }
  return `/v1/${prefix}/${encodeURIComponent(key)}`;
}

export function encodeOptions(options: Options): Pick<Call, "parameters" | "headers" | "timeoutMs" | "idempotencyKey"> {
  const { timeoutMs, idempotencyKey, ifVersion, ifPresent, ifAbsent, ...others } = options;
  if ([ifVersion !== undefined, ifPresent, ifAbsent].filter(Boolean).length > 1) {
    throw new TypeError("ifVersion, ifPresent and ifAbsent exclude each other");
  }
  const headers: Record<string, string> = {};
  if (ifVersion !== undefined || ifPresent) {
    headers["if-match"] = ifPresent ? "*" : `"${ifVersion}"`;
  } else if (ifAbsent) {
    headers["if-none-match"] = "*";
  }
  const parameters = Object.entries(others).flatMap(([option, value]) => {
    const name = PARAMETER_BY_OPTION.get(option) ?? rejectOptions({ [option]: value });
    return [value ?? []].flat().map((element) => `${name}=${encodeURIComponent(element)}`);
  });
  return { parameters, headers, timeoutMs, idempotencyKey };
}

export function decodeWriteResult(json: RecordJson): WriteResult {
  return { key: json.key ?? json.key_base64 ?? "", version: json.version, masterSite: json.master_site };
}

/** A node returns more than `fieldNames` if they are none, or if one has a comma. */
export function decodeRecord(json: RecordJson, fieldNames?: readonly string[]): LinealRecord {
  // An object spread here would take longer than parsing the JSON (journal/sdks.md).
  const { key, version, masterSite } = decodeWriteResult(json);
  const record: LinealRecord = { key, version, masterSite, fields: json.fields ?? {}, aliases: json.aliases ?? [] };
  if (fieldNames !== undefined) {
    const selected = new Set(fieldNames);
    record.fields = Object.fromEntries(Object.entries(record.fields).filter(([name]) => selected.has(name)));
  }
  if (json.expires_at !== undefined) {
    record.expiresAt = new Date(json.expires_at);
  }
  if (json.key_base64 !== undefined) {
    record.keyEncoding = "base64";
  }
  return record;
}
