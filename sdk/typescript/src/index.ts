export { type ClientOptions, LinealClient, Session } from "./client.js";
export { AliasTakenError, ConditionFailedError, LinealError, RefusedError, UnknownOutcomeError } from "./errors.js";
export type { ChangeEvent, FeedBatch, FeedOptions, SkipEvent } from "./feed.js";
export { RecordOperations } from "./operations.js";
export type * from "./types.js";
