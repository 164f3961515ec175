package io.lineal.protocol.wire;

/** The frame types. A type's code is its ordinal, so new types are added at the end. */
public enum FrameType {
  HELLO,
  ERROR,
  WELCOME,
  PING,
  PONG,
  TOPOLOGY_REQUEST,
  TOPOLOGY,
  READ,
  WRITE,
  REPLY,
  SCAN,
  SCAN_PAGE,
  STATUS_REQUEST,
  STATUS,
  PEER,
  ADMIN,
  PULL,
  CHANGE_PAGE,
  MULTI_READ,
  LOAD
}
