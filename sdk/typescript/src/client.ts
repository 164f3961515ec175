import { ConnectionPool } from "./connections.js";
import { decodeRecord, encodeOptions, type RecordJson, rejectOptions } from "./encoding.js";
import { type FeedBatch, type FeedOptions, readFeed } from "./feed.js";
import { RecordOperations } from "./operations.js";
import { SessionTokens } from "./tokens.js";
import { checkTimeout, Transport } from "./transport.js";
import type { LinealRecord, RequestOptions } from "./types.js";

const SCAN_PAGE_SIZE = 1000;

export interface ClientOptions {
  /** Storage nodes of one site, such as `http://127.0.0.1:7001`. */
  urls: readonly string[];
  /** The token of an identity. It needs `https`. */
  token?: string | undefined;
  /** The content of the cluster's `ca.pem`. The default is Node's list of authorities. */
  ca?: string | undefined;
  /** The time for all attempts of one operation. The default is 10,000. */
  timeoutMs?: number;
  /** False sends requests only to `urls`, as a load balancer needs. */
  discovery?: boolean;
  /** Further concurrent requests to a node wait. The default is 64. */
  maxConnectionsPerNode?: number;
}

/** A client of one site. One instance serves a whole process. */
export class LinealClient extends RecordOperations {
  readonly #transport: Transport;

  private constructor(transport: Transport) {
    super(transport, transport.timeoutMs);
    this.#transport = transport;
  }

  /** Waits, for at most the timeout, until one of the nodes at `urls` has listed its site's members. */
  static async connect(options: ClientOptions): Promise<LinealClient> {
    const { urls, token, ca, timeoutMs = 10_000, discovery = true, maxConnectionsPerNode = 64, ...others } = options;
    rejectOptions(others);
    const seeds = parseUrls(urls);
    const usesTls = seeds[0].protocol === "https:";
    if (!usesTls && (token !== undefined || ca !== undefined)) {
      throw new TypeError("token and ca need urls that start with https://");
    }
    const connections = new ConnectionPool(usesTls, ca, maxConnectionsPerNode);
    const transport = new Transport(seeds, connections, token, checkTimeout(timeoutMs));
    try {
      await transport.connect(discovery);
    } catch (error) {
      transport.close();
      throw error;
    }
    return new LinealClient(transport);
  }

  /** Starts one user's session, or continues it from the results of `getToken`, separated by commas. */
  createSession(token = ""): Session {
    return new Session(this.#transport, token);
  }

  /** Returns every record of the site, at the level `any`. It is not a snapshot. The timeout is for each page. */
  async *scan(options: RequestOptions = {}): AsyncGenerator<LinealRecord, void> {
    let cursor: string | undefined;
    do {
      const encoded = encodeOptions({ ...options, cursor, limit: SCAN_PAGE_SIZE });
      const call = { method: "GET", path: "/v1/records", attemptTimeoutMs: null, ...encoded };
      const page = JSON.parse((await this.#transport.sendCall(call)).text);
      yield* page.records.map((json: RecordJson) => decodeRecord(json));
      cursor = page.next_cursor ?? undefined;
    } while (cursor !== undefined);
  }

  /**
   * Returns the committed writes of all sites, in version order per key. An idle feed has an empty batch every 2 s.
   * After a `RefusedError` with the code `position_lost`, discard the consumer's records and start with a snapshot.
   */
  readFeed(options: FeedOptions = {}): AsyncGenerator<FeedBatch, never> {
    return readFeed(this.#transport, options);
  }

  /** Closes the connections, which fails the running operations. */
  close(): void {
    this.#transport.close();
  }
}

/** One user's operations. No read returns an older version than the session has seen, except at the level `any`. */
export class Session extends RecordOperations {
  readonly #tokens: SessionTokens;

  /** @internal */
  constructor(transport: Transport, token: string) {
    const tokens = new SessionTokens(transport, token);
    super(tokens, transport.timeoutMs);
    this.#tokens = tokens;
  }

  /** Returns a text for a cookie, which is valid at every site. It asks a node only if operations have overlapped. */
  async getToken(): Promise<string> {
    return (await this.#tokens.mergeTokens(1)).join(",");
  }
}

function parseUrls(texts: readonly string[]): [URL, ...URL[]] {
  const [first, ...others] = texts.map((text, index) => {
    const url = URL.canParse(text) ? new URL(text) : undefined;
    if (url === undefined || !/^https?:$/.test(url.protocol) || url.href !== `${url.origin}/`) {
      throw new TypeError(`urls[${index}] is invalid; expected http://HOST:PORT or https://HOST:PORT`);
    }
    return url;
  });
  if (first === undefined || others.some((url) => url.protocol !== first.protocol)) {
    throw new TypeError("urls must have at least one element, and all must have the same scheme");
  }
  return [first, ...others];
}
