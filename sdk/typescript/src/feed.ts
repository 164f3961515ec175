import { decodeRecord, type RecordJson, rejectOptions } from "./encoding.js";
import type { Transport } from "./transport.js";
import type { LinealRecord } from "./types.js";

const WAIT_MS = 2000;
/** For a partition that has missed the usual timeout, because its leader may have to read another site's log. */
const RETRY_TIMEOUT_MS = 10_000;
const DEFAULT_TIMEOUT_MS = 120_000;

export interface FeedOptions {
  /** The position of the last batch that the consumer has processed. */
  position?: string | undefined;
  /** Applies without `position`. `snapshot`, the default, starts with every existing record. */
  start?: "snapshot" | "current";
  /** `"2/4"` selects the second quarter of the partitions. */
  part?: string;
  /** How long a batch may fail before the feed throws. The default is two minutes. */
  timeoutMs?: number;
}

/** One version of a record. An `update` has only the fields that it has set. */
export interface ChangeEvent extends Omit<LinealRecord, "aliases"> {
  type: "replace" | "update" | "delete";
  /** The names of the fields that an `update` has removed. */
  removed: string[];
  /** All of the record's aliases. Undefined for an `update` that has kept them. */
  aliases: string[] | undefined;
  time: Date;
  /** True if versions before this one may have been omitted. */
  snapshot: boolean;
  /** `base64` if a field name or value is not UTF-8. It then applies to all of them. */
  encoding: "utf8" | "base64";
}

/** The logs no longer have the partition's next writes, so snapshot events of the changed records follow. */
export interface SkipEvent {
  type: "skip";
  partition: number;
}

export interface FeedBatch {
  events: (ChangeEvent | SkipEvent)[];
  /** Store it with, or after, the effects of `events`. */
  position: string;
  /** True if `position` covers all that the client's site has applied. */
  current: boolean;
  /** The partitions that have not answered for this batch. Later batches have their events. */
  unavailablePartitions: number[];
}

interface EventJson extends RecordJson, Pick<ChangeEvent, "type" | "snapshot"> {
  removed?: string[];
  time: string;
  encoding?: "base64";
}

/** @internal */
export async function* readFeed(transport: Transport, options: FeedOptions): AsyncGenerator<FeedBatch, never> {
  const {
    position: startPosition,
    start = "snapshot",
    part = "1/1",
    timeoutMs = DEFAULT_TIMEOUT_MS,
    ...others
  } = options;
  rejectOptions(others);
  let position = startPosition;
  let waitMs = 0;
  let isRetry = false;
  for (;;) {
    const response = await transport.sendCall({
      method: "POST",
      path: "/v1/feed",
      parameters: [`start=${encodeURIComponent(start)}`, `part=${encodeURIComponent(part)}`, `wait_ms=${waitMs}`],
      body: { position },
      timeoutMs,
      attemptTimeoutMs: isRetry ? RETRY_TIMEOUT_MS : undefined,
      retryTimeoutMs: RETRY_TIMEOUT_MS,
      waitMs,
    });
    const json = JSON.parse(response.text);
    // A consumer that has caught up learns so without a wait.
    waitMs = json.current || json.position === position ? WAIT_MS : 0;
    isRetry = json.unavailable_partitions.length > 0;
    position = json.position;
    yield {
      events: json.events.map(decodeEvent),
      position: json.position,
      current: json.current,
      unavailablePartitions: json.unavailable_partitions,
    };
  }
}

function decodeEvent(json: EventJson | SkipEvent): ChangeEvent | SkipEvent {
  if (json.type === "skip") {
    return json;
  }
  return Object.assign(decodeRecord(json), {
    type: json.type,
    removed: json.removed ?? [],
    aliases: json.aliases ?? (json.type === "update" ? undefined : []),
    time: new Date(json.time),
    snapshot: json.snapshot,
    encoding: json.encoding ?? ("utf8" as const),
  });
}
