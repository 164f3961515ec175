import { ConnectionError, type HttpResponse } from "./connections.js";
import { AliasTakenError, ConditionFailedError, RefusedError } from "./errors.js";

/** The causes of a 504 that a later attempt may not meet. */
const TRANSIENT_REFUSALS = [
  "unreachable",
  "overloaded",
  "queue_full",
  "deadline_exceeded",
  "not_leader",
  "restoring",
  "rate_limited",
  "idempotency_key_limit",
];

/** The results that the master records under a write's idempotency key, or that exclude any attempt. */
const FINAL_CODES = [
  "condition_failed",
  "alias_taken",
  "not_an_integer",
  "overflow",
  "too_large",
  "idempotency_key_reused",
];

/** What a failed attempt says about its request. */
export interface Failure {
  error: RefusedError;
  isTransient: boolean;
  /** Which attempts of a write were not and will not be applied. */
  excludes: "none" | "this" | "all";
}

interface Problem {
  code?: string;
  detail?: string;
  refusal?: string;
  version?: number;
  alias?: string;
}

/** Returns no members for the error page of a proxy. */
export function parseProblem(response: HttpResponse): Problem {
  try {
    return JSON.parse(response.text) ?? {};
  } catch {
    return {};
  }
}

export function classifyFailure(result: HttpResponse | ConnectionError): Failure {
  if (result instanceof ConnectionError) {
    return {
      error: new RefusedError(result.code, result.message, { cause: result.cause }),
      isTransient: true,
      excludes: result.maybeSent ? "none" : "this",
    };
  }
  const problem = parseProblem(result);
  const { status } = result;
  const code = problem.refusal ?? problem.code ?? "invalid_response";
  const isRefusal = problem.code !== undefined && (status < 500 || status === 503 || problem.refusal !== undefined);
  return {
    error: createError(code, problem.detail ?? `unexpected response with status ${status}`, problem),
    isTransient: problem.refusal ? TRANSIENT_REFUSALS.includes(code) : status === 429 || status > 500,
    excludes: status < 500 && FINAL_CODES.includes(code) ? "all" : isRefusal ? "this" : "none",
  };
}

function createError(code: string, message: string, problem: Problem): RefusedError {
  if (code === "condition_failed") {
    return new ConditionFailedError(message, problem.version ?? 0);
  }
  return code === "alias_taken" ? new AliasTakenError(message, problem.alias ?? "") : new RefusedError(code, message);
}
