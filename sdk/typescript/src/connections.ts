import http from "node:http";
import https from "node:https";
import { createSecureContext, type TLSSocket } from "node:tls";
import { LinealError } from "./errors.js";

export interface HttpRequest {
  method: string;
  /** The path and the query. It is sent as it is, so that a key such as `..` survives. */
  target: string;
  headers: Record<string, string>;
  body?: string;
}

export interface HttpResponse {
  status: number;
  sessionToken: string | undefined;
  text: string;
}

/** An attempt without a complete response. */
export class ConnectionError extends LinealError {
  /** False if no connection was established, so that the node cannot have the request. */
  readonly maybeSent: boolean;

  constructor(code: string, node: string, cause: Error, maybeSent: boolean) {
    super(code, `${node}: ${cause.message || (cause as NodeJS.ErrnoException).code}`, { cause });
    this.maybeSent = maybeSent;
  }
}

/** Sends single HTTP requests over persistent connections. */
export class ConnectionPool {
  readonly #protocol: typeof http | typeof https;
  readonly #agent: http.Agent;

  constructor(usesTls: boolean, ca: string | undefined, maxSockets: number) {
    this.#protocol = usesTls ? https : http;
    this.#agent = usesTls
      ? new https.Agent({ keepAlive: true, maxSockets, secureContext: createSecureContext({ ca }) })
      : new http.Agent({ keepAlive: true, maxSockets });
  }

  /** Rejects with a `ConnectionError`, or with a `TypeError` for an invalid header. */
  sendRequest(node: string, request: HttpRequest, timeoutMs: number): Promise<HttpResponse> {
    return new Promise((resolve, reject) => {
      const { method, target: path, headers } = request;
      const outgoing = this.#protocol.request(node, { agent: this.#agent, method, path, headers });
      let maybeSent = false;
      const failRequest = (cause: Error) => {
        const isRejected = (outgoing.socket as TLSSocket | null)?.authorizationError;
        clearTimeout(timer);
        outgoing.destroy();
        reject(new ConnectionError(isRejected ? "certificate_rejected" : "connection_failed", node, cause, maybeSent));
      };
      const timer = setTimeout(() => failRequest(new Error(`no response within ${timeoutMs} ms`)), timeoutMs);
      outgoing.on("error", failRequest);
      outgoing.on("socket", (socket) => {
        maybeSent = !socket.connecting;
        if (socket.connecting) {
          socket.prependOnceListener(this.#protocol === https ? "secureConnect" : "connect", () => {
            maybeSent = true;
          });
        }
      });
      outgoing.on("response", (incoming) => {
        const chunks: Buffer[] = [];
        incoming.on("error", failRequest);
        incoming.on("data", (chunk: Buffer) => chunks.push(chunk));
        incoming.on("end", () => {
          clearTimeout(timer);
          resolve({
            status: incoming.statusCode ?? 0,
            sessionToken: incoming.headers["lineal-session"] as string | undefined,
            text: Buffer.concat(chunks).toString(),
          });
        });
      });
      outgoing.end(request.body);
    });
  }

  close(): void {
    this.#agent.destroy();
  }
}
