export type Fields = Record<string, string>;

/** A value of null removes the field. */
export type FieldChanges = Record<string, string | null>;

export interface WriteResult {
  key: string;
  version: number;
  masterSite: string;
}

export interface LinealRecord extends WriteResult {
  fields: Fields;
  /** Empty if the read has selected `fields`. */
  aliases: string[];
  expiresAt?: Date;
  /** Set if a scan or the feed has found a key that is not UTF-8. */
  keyEncoding?: "base64";
}

export interface RequestOptions {
  /** The time for all attempts together. The default is the client's. */
  timeoutMs?: number;
  /** With `base64`, field values are base64 in both directions, and can be any bytes. */
  encoding?: "utf8" | "base64";
}

export interface ReadOptions extends RequestOptions {
  /** The default is `latest`, also in a session. */
  consistency?: "any" | "monotonic" | "latest";
  /** The names of the fields to return. */
  fields?: readonly string[];
}

export interface DeleteOptions extends RequestOptions {
  ifVersion?: number;
  ifPresent?: boolean;
  /** How many sites must commit the write before it is acknowledged. */
  sites?: number;
  /** Only to repeat a write that has thrown an `UnknownOutcomeError`. */
  idempotencyKey?: string;
}

export interface WriteOptions extends DeleteOptions {
  ifAbsent?: boolean;
  /** The default is `never` for `put`, and `keep` for other writes. */
  ttlSeconds?: number | "never" | "keep";
}

export interface PutOptions extends WriteOptions {
  /** The record gets exactly these, so the default removes all. */
  aliases?: readonly string[];
}

export interface UpdateOptions extends WriteOptions {
  addAliases?: readonly string[];
  removeAliases?: readonly string[];
}

export interface ModifyOptions extends RequestOptions {
  sites?: number;
}

/** What the callback of `modify` returns: an update, `"delete"`, or undefined to write nothing. */
export type Modification =
  | ({ fields?: FieldChanges } & Pick<UpdateOptions, "addAliases" | "removeAliases" | "ttlSeconds">)
  | "delete"
  | undefined;
