import type { HttpResponse } from "./connections.js";
import type { Call, Transport } from "./transport.js";

/** More tokens could exceed a node's limit on the size of headers. */
const MAX_TOKENS_PER_REQUEST = 8;

/** A session's tokens. Calls that overlap each add one, and the next call merges them. */
export class SessionTokens {
  readonly #transport: Transport;
  readonly #tokens: Set<string>;

  constructor(transport: Transport, text: string) {
    this.#transport = transport;
    this.#tokens = new Set(text.split(",").flatMap((token) => token.trim() || []));
  }

  async sendCall(call: Call): Promise<HttpResponse> {
    return this.#exchangeTokens(call, await this.mergeTokens(MAX_TOKENS_PER_REQUEST, call.timeoutMs));
  }

  /** Returns at most `maxCount` tokens that cover every call that has completed before this one. */
  async mergeTokens(maxCount: number, timeoutMs?: number): Promise<string[]> {
    const tokens = [...this.#tokens];
    while (tokens.length > maxCount) {
      const call = { method: "GET", path: "/health/live", attemptTimeoutMs: null, timeoutMs };
      const sent = tokens.splice(0, MAX_TOKENS_PER_REQUEST);
      tokens.push((await this.#exchangeTokens(call, sent)).sessionToken ?? sent.join(","));
    }
    return tokens;
  }

  async #exchangeTokens(call: Call, sent: string[]): Promise<HttpResponse> {
    const headers = sent.length === 0 ? call.headers : { ...call.headers, "lineal-session": sent.join(",") };
    const response = await this.#transport.sendCall({ ...call, headers });
    if (response.sessionToken !== undefined) {
      for (const token of sent) {
        this.#tokens.delete(token);
      }
      this.#tokens.add(response.sessionToken);
    }
    return response;
  }
}
