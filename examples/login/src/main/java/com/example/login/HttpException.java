package com.example.login;

/** Ends a request with an HTTP status and a message for the user. */
final class HttpException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;

  HttpException(int status, String message) {
    super(message);
    this.status = status;
  }

  int getStatus() {
    return status;
  }
}
