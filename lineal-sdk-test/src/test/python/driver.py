"""Runs the calls that SdkDriver.java sends as JSON Lines on the installed Python SDK, each on a thread."""

import dataclasses
import json
import sys
import threading
from collections.abc import Iterator
from datetime import datetime

from lineal import Delete, LinealClient, RecordOperations, Update

CALLBACKS = {
    "append": lambda record: Update({"text": (record.fields["text"] if record else "") + "x"}),
    "rename": lambda record: Update(add_aliases=[f"{record.key}:new"], remove_aliases=record.aliases, ttl_seconds=3600),
    "delete": lambda _: Delete(),
    "nothing": lambda _: None,
}

handles = []
output_lock = threading.Lock()


def convert_result(value):
    if isinstance(value, RecordOperations | Iterator):
        handles.append(value)
        return len(handles) - 1
    return round(value.timestamp() * 1000) if isinstance(value, datetime) else dataclasses.asdict(value)


def run_call(handle, method, arguments, options):
    match method:
        case "connect":
            return LinealClient.connect(*arguments, **options)
        case "modify":
            return handles[handle].modify(arguments[0], CALLBACKS[arguments[1]], **options)
        case "next":
            return next(handles[handle], None)
        case _:
            return getattr(handles[handle], method)(*arguments, **options)


def answer_call(call):
    reply = {"id": call.pop("id")}
    try:
        reply["result"] = run_call(**call)
    except Exception as error:
        error_type = "ArgumentError" if isinstance(error, TypeError | ValueError) else type(error).__name__
        reply["error"] = {**vars(error), "type": error_type, "message": str(error)}
    with output_lock:
        print(json.dumps(reply, default=convert_result), flush=True)


for line in sys.stdin.buffer:
    threading.Thread(target=answer_call, args=[json.loads(line)], daemon=True).start()
