import { setTimeout as sleep } from "node:timers/promises";
import type { HttpResponse } from "./connections.js";
import { decodeRecord, decodeWriteResult, encodeOptions, encodePath, type RecordJson } from "./encoding.js";
import { ConditionFailedError } from "./errors.js";
import { type Call, computeBackoffMs } from "./transport.js";
import type {
  DeleteOptions,
  FieldChanges,
  Fields,
  LinealRecord,
  Modification,
  ModifyOptions,
  PutOptions,
  ReadOptions,
  UpdateOptions,
  WriteOptions,
  WriteResult,
} from "./types.js";

/** @internal */
export interface CallSender {
  sendCall(call: Call): Promise<HttpResponse>;
}

/**
 * The reads and writes of a client or a session. Each retries until its timeout, and a write is applied at most once.
 * A failure is a `RefusedError` or, only for a write, an `UnknownOutcomeError`.
 */
export class RecordOperations {
  readonly #sender: CallSender;
  readonly #timeoutMs: number;

  /** @internal */
  constructor(sender: CallSender, timeoutMs: number) {
    this.#sender = sender;
    this.#timeoutMs = timeoutMs;
  }

  /** Returns undefined if the record is absent. */
  async get(key: string, options: ReadOptions & { minVersion?: number } = {}): Promise<LinealRecord | undefined> {
    return this.#readRecord(encodePath("records", key), options);
  }

  /** Returns undefined if no record has `alias`. */
  async getByAlias(alias: string, options: ReadOptions = {}): Promise<LinealRecord | undefined> {
    return this.#readRecord(encodePath("aliases", alias), options);
  }

  /** Reads up to 1,000 keys independently, and returns one element for each. */
  async getMany(keys: readonly string[], options: ReadOptions = {}): Promise<(LinealRecord | undefined)[]> {
    const deadline = performance.now() + (options.timeoutMs ?? this.#timeoutMs);
    const call = { method: "POST", path: "/v1/multi-get", body: { keys }, ...encodeOptions(options) };
    const results: (RecordJson & { error?: object })[] = JSON.parse((await this.#sender.sendCall(call)).text).records;
    const timeoutMs = Math.max(deadline - performance.now(), 1);
    return Promise.all(
      results.map((json, index) =>
        json.error
          ? this.get(keys[index] as string, { ...options, timeoutMs })
          : json.fields && decodeRecord(json, options.fields),
      ),
    );
  }

  /** Replaces the record's fields, aliases and expiry time. */
  async put(key: string, fields: Fields, options: PutOptions = {}): Promise<WriteResult> {
    return decodeWriteResult(JSON.parse(await this.#sendWrite("PUT", "records", key, fields, options)));
  }

  /** Sets and removes fields and aliases atomically, and keeps the others. Creates an absent record. */
  async update(key: string, changes: FieldChanges, options: UpdateOptions = {}): Promise<WriteResult> {
    return decodeWriteResult(JSON.parse(await this.#sendWrite("PATCH", "records", key, changes, options)));
  }

  /** Deletes the record, if it is present, and frees its aliases. */
  async delete(key: string, options: DeleteOptions = {}): Promise<WriteResult> {
    return decodeWriteResult(JSON.parse(await this.#sendWrite("DELETE", "records", key, undefined, options)));
  }

  /** Adds to a field that is a 64-bit decimal integer or absent. */
  async increment(
    key: string,
    field: string,
    amount: number | bigint = 1,
    options: Omit<WriteOptions, "encoding"> = {},
  ): Promise<WriteResult & { value: bigint }> {
    const text = await this.#sendWrite("POST", "increment", key, { [field]: String(BigInt(amount)) }, options);
    // JSON.parse would round a sum above 2^53. A key cannot match, because its quotes are escaped.
    const json = JSON.parse(text.replace(/,"value":(-?\d+)/, ',"value":"$1"'));
    return { ...decodeWriteResult(json), value: BigInt(json.value) };
  }

  /** Sets `field` unless the record has it. */
  async setIfAbsent(
    key: string,
    field: string,
    value: string,
    options: WriteOptions = {},
  ): Promise<WriteResult & { changed: boolean }> {
    const json = JSON.parse(await this.#sendWrite("POST", "set-if-absent", key, { [field]: value }, options));
    return { ...decodeWriteResult(json), changed: json.changed };
  }

  /**
   * Reads the latest record, and writes what `computeChange` returns unless the record has changed meanwhile.
   * Otherwise it starts again, and after the timeout throws a `ConditionFailedError`.
   *
   * @returns undefined if `computeChange` does
   */
  async modify(
    key: string,
    computeChange: (record: LinealRecord | undefined) => Modification | Promise<Modification>,
    options: ModifyOptions = {},
  ): Promise<WriteResult | undefined> {
    const deadline = performance.now() + (options.timeoutMs ?? this.#timeoutMs);
    const { sites: _, ...readOptions } = options;
    for (let attemptCount = 1; ; attemptCount++) {
      const record = await this.get(key, { ...readOptions, consistency: "latest" });
      const conditional = { ...options, ...(record ? { ifVersion: record.version } : { ifAbsent: true }) };
      const change = await computeChange(record);
      if (change === undefined) {
        return undefined;
      }
      try {
        if (change === "delete") {
          return await this.delete(key, conditional);
        }
        const { fields = {}, ...changeOptions } = change;
        return await this.update(key, fields, { ...changeOptions, ...conditional });
      } catch (error) {
        if (!(error instanceof ConditionFailedError) || performance.now() >= deadline) {
          throw error;
        }
      }
      await sleep(computeBackoffMs(attemptCount));
    }
  }

  async #readRecord(path: string, options: ReadOptions): Promise<LinealRecord | undefined> {
    const response = await this.#sender.sendCall({ method: "GET", path, ...encodeOptions(options) });
    return response.status === 200 ? decodeRecord(JSON.parse(response.text), options.fields) : undefined;
  }

  async #sendWrite(
    method: string,
    prefix: string,
    key: string,
    body: FieldChanges | undefined,
    options: PutOptions & UpdateOptions,
  ): Promise<string> {
    const call = { method, path: encodePath(prefix, key), body, isWrite: true, ...encodeOptions(options) };
    return (await this.#sender.sendCall(call)).text;
  }
}
