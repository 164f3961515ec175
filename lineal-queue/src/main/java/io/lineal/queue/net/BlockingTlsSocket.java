package io.lineal.queue.net;

import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/** Continues a TLS session whose handshake an event loop has completed. */
final class BlockingTlsSocket implements BlockingSocket {
  private final BlockingSocket socket;
  private final SSLEngine engine;
  private final ByteBuffer encryptedInput;
  private final ByteBuffer encryptedOutput;

  BlockingTlsSocket(BlockingSocket socket, SSLEngine engine) {
    this.socket = socket;
    this.engine = engine;
    encryptedInput = ByteBuffer.allocateDirect(engine.getSession().getPacketBufferSize()).flip();
    encryptedOutput = ByteBuffer.allocateDirect(engine.getSession().getPacketBufferSize());
  }

  /** {@code buffer} must have space for a whole TLS record. */
  @Override
  public boolean readBytes(ByteBuffer buffer) throws IOException {
    while (true) {
      SSLEngineResult result =
          encryptedInput.hasRemaining() ? engine.unwrap(encryptedInput, buffer) : null;
      if (result == null || result.getStatus() == Status.BUFFER_UNDERFLOW) {
        if (!socket.readBytes(encryptedInput.compact())) {
          return false;
        }
        encryptedInput.flip();
      } else if (result.getStatus() == Status.CLOSED) {
        return false;
      } else if (result.bytesProduced() > 0) {
        return true;
      } else {
        checkProgress(result);
        if (result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
          writeRecord(ByteBuffer.allocate(0)); // The answer to a key update.
        }
      }
    }
  }

  @Override
  public void writeBytes(ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      writeRecord(buffer);
    }
  }

  private void writeRecord(ByteBuffer buffer) throws IOException {
    checkProgress(engine.wrap(buffer, encryptedOutput.clear()));
    socket.writeBytes(encryptedOutput.flip());
  }

  private static void checkProgress(SSLEngineResult result) throws SSLException {
    if (result.getStatus() != Status.OK || result.bytesConsumed() + result.bytesProduced() == 0) {
      throw new SSLException("the TLS session cannot continue: " + result);
    }
  }

  @Override
  public void shutDown() throws IOException {
    socket.shutDown();
  }

  @Override
  public int getSenderCpu() throws IOException {
    return socket.getSenderCpu();
  }
}
