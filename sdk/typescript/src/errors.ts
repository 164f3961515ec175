/** A failed request. `code` is that of the HTTP API, or `connection_failed`, `certificate_rejected` or `closed`. */
export class LinealError extends Error {
  readonly code: string;

  constructor(code: string, message: string, options?: ErrorOptions) {
    super(message, options);
    this.name = new.target.name;
    this.code = code;
  }
}

/** A read was not served, or a write was not and will not be applied. */
export class RefusedError extends LinealError {}

/** The record does not meet the write's condition. */
export class ConditionFailedError extends RefusedError {
  /** The record's version when the condition was checked. */
  readonly version: number;

  constructor(message: string, version: number) {
    super("condition_failed", message);
    this.version = version;
  }
}

/** Another record has `alias`. */
export class AliasTakenError extends RefusedError {
  readonly alias: string;

  constructor(message: string, alias: string) {
    super("alias_taken", message);
    this.alias = alias;
  }
}

/** The write is applied once or not at all. */
export class UnknownOutcomeError extends LinealError {
  /** Repeating the write with this key, within a minute of the first call, returns its outcome. */
  readonly idempotencyKey: string;

  constructor(idempotencyKey: string, cause: LinealError) {
    super("unknown_outcome", `the write is applied once or not at all: ${cause.message}`, { cause });
    this.idempotencyKey = idempotencyKey;
  }
}
