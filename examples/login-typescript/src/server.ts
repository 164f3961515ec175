import { readFileSync } from "node:fs";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { AliasTakenError, LinealClient, RefusedError, UnknownOutcomeError } from "@lineal/client";
import { Accounts, AuthenticationError } from "./accounts.js";

const MAX_BODY_BYTES = 4096;
/** An alias has up to 512 bytes. */
const MAX_VALUE_BYTES = 254;

class HttpError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

/** Returns a function that gets a string member of the request's JSON body. */
async function readMembers(request: IncomingMessage): Promise<(name: string) => string> {
  if (request.method !== "POST" || !(Number(request.headers["content-length"]) <= MAX_BODY_BYTES)) {
    throw new HttpError(400, `expected a POST with a Content-Length of at most ${MAX_BODY_BYTES}`);
  }
  const body = (await json(request).catch(() => null)) as Record<string, unknown> | null;
  return (name) => {
    const value = body?.[name];
    const isText = typeof value === "string" && value.trim() !== "" && !/\p{Surrogate}/u.test(value);
    if (!isText || Buffer.byteLength(value.normalize("NFKC")) > MAX_VALUE_BYTES) {
      throw new HttpError(400, `expected a JSON object whose ${name} is a string of 1 to ${MAX_VALUE_BYTES} bytes`);
    }
    return value;
  };
}

async function handleRequest(accounts: Accounts, request: IncomingMessage): Promise<unknown> {
  const getMember = await readMembers(request);
  const [email, password] = [getMember("email"), getMember("password")];
  switch (request.url) {
    case "/signup":
      return accounts.createAccount(email, getMember("name"), password);
    case "/login":
      return accounts.logIn(email, password);
    case "/email":
      return accounts.changeEmail(email, password, getMember("new_email"));
    case "/password":
      return accounts.changePassword(email, password, getMember("new_password"));
    case "/delete":
      return accounts.deleteAccount(email, password);
    default:
      throw new HttpError(404, "expected /signup, /login, /email, /password or /delete");
  }
}

function convertError(error: unknown): HttpError {
  if (error instanceof HttpError) {
    return error;
  }
  if (error instanceof AuthenticationError) {
    return new HttpError(401, error.message);
  }
  if (error instanceof AliasTakenError) {
    return new HttpError(409, `${error.alias.startsWith("email:") ? "e-mail" : "name"} is taken`);
  }
  console.error(error);
  if (error instanceof UnknownOutcomeError) {
    return new HttpError(504, "the change may have been made; log in to see");
  }
  return error instanceof RefusedError ? new HttpError(503, "nothing was changed") : new HttpError(500, "failed");
}

const [port, ...urls] = process.argv.slice(2);
if (urls.length === 0) {
  console.error("usage: node dist/server.js PORT LINEAL_URL...");
  process.exit(2);
}
const { LINEAL_TOKEN, LINEAL_CA_FILE } = process.env;
const ca = LINEAL_CA_FILE === undefined ? undefined : readFileSync(LINEAL_CA_FILE, "utf8");
const accounts = new Accounts(await LinealClient.connect({ urls, token: LINEAL_TOKEN, ca, timeoutMs: 30_000 }));

const server = createServer(async (request, response) => {
  response.setHeader("content-type", "application/json");
  try {
    response.end(`${JSON.stringify((await handleRequest(accounts, request)) ?? { ok: true })}\n`);
  } catch (error) {
    const { status, message } = convertError(error);
    response.writeHead(status).end(`${JSON.stringify({ error: message })}\n`);
  }
});
server.listen(Number(port), "127.0.0.1", () => console.log(`listening on ${(server.address() as AddressInfo).port}`));
