"""What a failed attempt says about its request."""

from dataclasses import dataclass
from typing import Any, Literal

from ._connections import ConnectionFailure, HttpResponse
from ._errors import AliasTakenError, ConditionFailedError, RefusedError

# The causes of a 504 that a later attempt may not meet.
TRANSIENT_REFUSALS = {
    "unreachable",
    "overloaded",
    "queue_full",
    "deadline_exceeded",
    "not_leader",
    "restoring",
    "rate_limited",
    "idempotency_key_limit",
}

# The results that the master records under a write's idempotency key, or that exclude any attempt.
FINAL_CODES = {"condition_failed", "alias_taken", "not_an_integer", "overflow", "too_large", "idempotency_key_reused"}


@dataclass(frozen=True, slots=True)
class Failure:
    error: RefusedError
    is_transient: bool
    excludes: Literal["none", "this", "all"]
    """Which attempts of a write were not and will not be applied."""


def parse_problem(response: HttpResponse) -> dict[str, Any]:
    """Returns no members for the error page of a proxy."""
    try:
        return dict(response.parse_json())
    except (TypeError, ValueError):
        return {}


def classify_failure(result: HttpResponse | ConnectionFailure) -> Failure:
    if isinstance(result, ConnectionFailure):
        error = RefusedError(result.message, result.code)
        return Failure(error, result.code != "closed", "none" if result.maybe_sent else "this")
    problem = parse_problem(result)
    status = result.status
    code = problem.get("refusal") or problem.get("code") or "invalid_response"
    is_refusal = "code" in problem and (status < 500 or status == 503 or "refusal" in problem)
    return Failure(
        _create_error(code, problem.get("detail", f"unexpected response with status {status}"), problem),
        code in TRANSIENT_REFUSALS if "refusal" in problem else status == 429 or status > 500,
        "all" if status < 500 and code in FINAL_CODES else "this" if is_refusal else "none",
    )


def _create_error(code: str, message: str, problem: dict[str, Any]) -> RefusedError:
    if code == "condition_failed":
        return ConditionFailedError(message, problem["version"])
    return AliasTakenError(message, problem["alias"]) if code == "alias_taken" else RefusedError(message, code)
