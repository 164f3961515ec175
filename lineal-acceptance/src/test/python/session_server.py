"""A login service whose sessions are in Flask-Session. It prints its HTTP port."""

import logging
import sys

from flask import Flask, session
from flask_session import Session
from redis import Redis
from werkzeug.serving import make_server

app = Flask(__name__)
app.config.update(
    SESSION_TYPE="redis",
    SESSION_REDIS=Redis("127.0.0.1", int(sys.argv[1])),
    SESSION_REFRESH_EACH_REQUEST=False,
)
Session(app)


@app.get("/login/<user>/<int:seconds>")
def log_in(user, seconds):
    app.config["PERMANENT_SESSION_LIFETIME"] = seconds
    session["user"] = user
    return "ok"


@app.get("/user")
def get_user():
    return session.get("user", "none")


@app.get("/logout")
def log_out():
    session.clear()
    return "ok"


logging.getLogger("werkzeug").setLevel(logging.WARNING)
server = make_server("127.0.0.1", 0, app)
print(server.port, flush=True)
server.serve_forever()
