import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { ConnectionError, type ConnectionPool, type HttpResponse } from "./connections.js";
import { RefusedError, UnknownOutcomeError } from "./errors.js";
import { NodeSelector } from "./nodes.js";
import { classifyFailure, parseProblem } from "./outcomes.js";

const DEFAULT_ATTEMPT_TIMEOUT_MS = 2000;
/** A node that answers at the end of an attempt's timeout can still say that it has refused. */
const RESPONSE_MARGIN_MS = 500;
/** A shorter last attempt would often turn a refusal into an unknown outcome. */
const MIN_ATTEMPT_TIMEOUT_MS = 100;
const MAX_BACKOFF_MS = 500;
const DISCOVERY_INTERVAL_MS = 30_000;

export interface Call {
  method: string;
  path: string;
  /** Encoded, as `name=value`. */
  parameters?: string[];
  headers?: Record<string, string>;
  body?: unknown;
  timeoutMs?: number | undefined;
  /** The longest `timeout_ms` of an attempt, or null for an endpoint without that parameter. */
  attemptTimeoutMs?: number | null;
  /** Replaces `attemptTimeoutMs` after the first attempt. */
  retryTimeoutMs?: number;
  /** The time for which the node may hold the request in addition. */
  waitMs?: number;
  isWrite?: boolean;
  idempotencyKey?: string | undefined;
}

interface NodeList {
  finalized: boolean;
  nodes: { address: string }[];
}

export function checkTimeout(timeoutMs: number): number {
  if (!(timeoutMs > 0)) {
    throw new RangeError(`timeoutMs is ${timeoutMs}; expected a positive number`);
  }
  return timeoutMs;
}

/** Returns a random delay whose bound doubles with each attempt. */
export function computeBackoffMs(attemptCount: number): number {
  return Math.random() * Math.min(5 * 2 ** attemptCount, MAX_BACKOFF_MS);
}

/** Repeats a call at the nodes of one site until it has a result, or its timeout ends. */
export class Transport {
  readonly timeoutMs: number;
  readonly #connections: ConnectionPool;
  readonly #selector: NodeSelector;
  readonly #scheme: string;
  readonly #headers: Record<string, string>;
  #discoveryTime = Number.POSITIVE_INFINITY;
  #isClosed = false;

  constructor(seeds: [URL, ...URL[]], connections: ConnectionPool, token: string | undefined, timeoutMs: number) {
    this.timeoutMs = timeoutMs;
    this.#connections = connections;
    this.#selector = new NodeSelector(seeds.map((seed) => seed.origin));
    this.#scheme = seeds[0].protocol;
    this.#headers = token === undefined ? {} : { authorization: `Bearer ${token.trim()}` };
  }

  /** Refuses a cluster that may have a node of release 0.2, which would apply a repeated write again. */
  async connect(usesDiscovery: boolean): Promise<void> {
    const list = await this.sendCall({ method: "GET", path: "/v1/nodes", attemptTimeoutMs: null }).then(
      (response) => JSON.parse(response.text) as NodeList,
      (error) => (error.code === "unknown_path" ? undefined : Promise.reject(error)),
    );
    if (!list?.finalized) {
      throw new RefusedError("upgrade_not_finalized", "expected a cluster of release 0.3 whose upgrade is finalized");
    }
    if (usesDiscovery) {
      this.#setMembers(list);
    }
  }

  /** Returns a response with status 200, or with the code `not_found`. */
  async sendCall(call: Call): Promise<HttpResponse> {
    const deadline = performance.now() + checkTimeout(call.timeoutMs ?? this.timeoutMs);
    const headers = { ...this.#headers, ...call.headers };
    const body = JSON.stringify(call.body);
    let idempotencyKey = call.isWrite ? (call.idempotencyKey ?? generateIdempotencyKey()) : undefined;
    let maybeApplied = call.idempotencyKey !== undefined;
    let node: string | undefined;
    for (let attemptCount = 1; ; attemptCount++) {
      if (idempotencyKey !== undefined) {
        headers["idempotency-key"] = idempotencyKey;
      }
      node = this.#selector.selectNode(node);
      const attempt =
        attemptCount > 1 && call.retryTimeoutMs ? { ...call, attemptTimeoutMs: call.retryTimeoutMs } : call;
      const result = await this.#sendAttempt(node, attempt, headers, body, deadline);
      if (!(result instanceof ConnectionError) && isResult(result)) {
        this.#refreshMembers(node);
        return result;
      }
      const { error, isTransient, excludes } = classifyFailure(result);
      maybeApplied = excludes === "none" || (maybeApplied && excludes !== "all");
      // A new key expires too, for some seconds after a drain, a purge or a takeover.
      const needsNewKey = error.code === "idempotency_key_expired" && !maybeApplied;
      idempotencyKey = needsNewKey ? generateIdempotencyKey() : idempotencyKey;
      const backoffMs = computeBackoffMs(attemptCount);
      if (
        !(isTransient || needsNewKey) ||
        this.#isClosed ||
        (error.code === "certificate_rejected" && attemptCount >= this.#selector.nodeCount) ||
        performance.now() + backoffMs + MIN_ATTEMPT_TIMEOUT_MS > deadline
      ) {
        throw idempotencyKey !== undefined && maybeApplied ? new UnknownOutcomeError(idempotencyKey, error) : error;
      }
      await sleep(backoffMs);
    }
  }

  close(): void {
    this.#isClosed = true;
    this.#connections.close();
  }

  async #sendAttempt(
    node: string,
    call: Call,
    headers: Record<string, string>,
    body: string | undefined,
    deadline: number,
  ): Promise<HttpResponse | ConnectionError> {
    if (this.#isClosed) {
      return new ConnectionError("closed", node, new Error("the client is closed"), false);
    }
    const remainingMs = Math.max(Math.ceil(deadline - performance.now()), 1);
    const timeoutMs = Math.min(remainingMs, call.attemptTimeoutMs ?? DEFAULT_ATTEMPT_TIMEOUT_MS);
    const parameters = [
      ...(call.parameters ?? []),
      ...(call.attemptTimeoutMs === null ? [] : [`timeout_ms=${timeoutMs}`]),
    ];
    const request = { method: call.method, target: `${call.path}?${parameters.join("&")}`, headers, body };
    try {
      const response = await this.#connections.sendRequest(
        node,
        request,
        timeoutMs + (call.waitMs ?? 0) + RESPONSE_MARGIN_MS,
      );
      this.#selector.recordResponse(node);
      return response;
    } catch (error) {
      if (!(error instanceof ConnectionError)) {
        throw error;
      }
      this.#selector.recordFailure(node);
      return error;
    }
  }

  /** Asks `node`, which has just answered, for the site's members if that is due. */
  #refreshMembers(node: string): void {
    if (performance.now() < this.#discoveryTime || this.#isClosed) {
      return;
    }
    this.#discoveryTime = performance.now() + DISCOVERY_INTERVAL_MS;
    this.#connections
      .sendRequest(node, { method: "GET", target: "/v1/nodes", headers: this.#headers }, DEFAULT_ATTEMPT_TIMEOUT_MS)
      .then((response) => response.status === 200 && this.#setMembers(JSON.parse(response.text)))
      .catch(() => {}); // The known members remain until the next interval.
  }

  #setMembers(list: NodeList): void {
    this.#selector.setMembers(list.nodes.map((member) => new URL(`${this.#scheme}//${member.address}`).origin));
    this.#discoveryTime = performance.now() + DISCOVERY_INTERVAL_MS;
  }
}

function generateIdempotencyKey(): string {
  return `${Date.now()}:${randomUUID()}`;
}

function isResult(response: HttpResponse): boolean {
  return response.status === 200 || (response.status === 404 && parseProblem(response).code === "not_found");
}
