package io.lineal.frontend.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.lineal.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes commands, as arrays of bulk strings or inline. Memory follows the bytes received, never a
 * declared length. An oversized command is skipped and rejected with the connection left open,
 * because a disconnect makes most clients send their pending writes again.
 */
final class RespDecoder extends ByteToMessageDecoder {
  static final int MAX_WORD_COUNT = 2 * Limits.MAX_FIELD_COUNT + 16;

  /**
   * For the commands of {@link #MULTI_KEY_COMMANDS}, to which a session store passes all its keys.
   */
  static final int MAX_KEY_COUNT = 32_768;

  static final int MAX_COMMAND_BYTES = 2 * Limits.MAX_RECORD_BYTES;
  static final int MAX_INLINE_BYTES = 64 << 10;

  private static final Set<String> MULTI_KEY_COMMANDS = Set.of("DEL", "UNLINK", "EXISTS", "MGET");
  private static final int MAX_LENGTH_DIGITS = 9;
  private static final int MAX_HEADER_BYTES = 1 + MAX_LENGTH_DIGITS + 2;

  /**
   * Beyond the budget, this much of a command without arguments or of an inline one is kept, so
   * that the bounds of a transaction and the {@code Host} header of HTTP are never skipped.
   */
  private static final int MAX_UNCHARGED_BYTES = 512;

  private static final int INCOMPLETE = -1;
  private static final short CRLF = '\r' << 8 | '\n';

  private final Runnable onInputSkipped;
  private final Runnable onExtraWord;
  private final Supplier<@Nullable String> refusalCauses;
  private final TransactionGuard transactions = new TransactionGuard();
  private List<byte[]> words = new ArrayList<>();
  private int remainingWordCount;
  private int wordLength = INCOMPLETE;
  private long commandBytes;
  private int scannedBytes;
  private boolean oversized;
  private boolean hasArguments;
  private @Nullable String refusalCause;
  private boolean skipsLine;
  private boolean failed;

  RespDecoder() {
    this(() -> {}, () -> {}, () -> null);
  }

  /**
   * {@code onInputSkipped} runs when the decoder holds nothing of the current command, and {@code
   * onExtraWord} for each word that it holds beyond {@link #MAX_WORD_COUNT}. While {@code
   * refusalCauses} gives a cause, it skips and refuses all but the shortest commands.
   */
  RespDecoder(
      Runnable onInputSkipped, Runnable onExtraWord, Supplier<@Nullable String> refusalCauses) {
    this.refusalCauses = refusalCauses;
    this.onExtraWord = onExtraWord;
    this.onInputSkipped = onInputSkipped;
  }

  /**
   * Input beyond the budget can end before the next word, so that {@link #decodeWord} skips
   * nothing. Its command is refused all the same. The bytes of a header are too few to charge.
   */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    super.channelRead(context, message);
    String cause = refusalCauses.get();
    if (cause == null) {
      return;
    }
    if (remainingWordCount > 0 && hasArguments) {
      refusalCause = cause;
      words.clear();
    } else if (remainingWordCount == 0 && actualReadableBytes() > MAX_UNCHARGED_BYTES) {
      refusalCause = cause;
      skipsLine = true;
      scannedBytes = 0;
      internalBuffer().skipBytes(actualReadableBytes());
      discardSomeReadBytes();
    }
    onInputSkipped.run();
  }

  private static boolean isArrayNext(ByteBuf input) {
    return input.getByte(input.readerIndex()) == '*';
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (failed) {
      input.skipBytes(input.readableBytes());
      return;
    }
    try {
      if (remainingWordCount > 0) {
        decodeWords(input, output);
      } else if (skipsLine) {
        skipLine(input, output);
      } else if (isArrayNext(input)) {
        decodeArrayHeader(input);
      } else {
        decodeInline(input, output);
      }
    } catch (CorruptedFrameException exception) {
      failed = true;
      input.skipBytes(input.readableBytes());
      output.add(new RedisRequest.Rejected("ERR Protocol error: " + exception.getMessage(), true));
    }
  }

  private void decodeArrayHeader(ByteBuf input) {
    remainingWordCount = Math.max(readHeader(input, '*'), 0);
    oversized = remainingWordCount > 1 + MAX_KEY_COUNT;
    hasArguments = remainingWordCount > 1;
    refusalCause = null;
    commandBytes = 0;
  }

  private void decodeWords(ByteBuf input, List<Object> output) {
    while (remainingWordCount > 0) {
      if (!decodeWord(input)) {
        return;
      }
      if (words.size() == 1 && remainingWordCount > MAX_WORD_COUNT) {
        oversized = !MULTI_KEY_COMMANDS.contains(Invocation.toKeyword(words.getFirst()));
      } else if (words.size() > MAX_WORD_COUNT) {
        onExtraWord.run();
      }
      remainingWordCount--;
    }
    output.add(
        oversized
            ? new RedisRequest.Rejected(
                String.format(
                    Locale.ROOT,
                    "ERR command exceeds the limit of %d arguments, %d keys or %d bytes",
                    MAX_WORD_COUNT,
                    MAX_KEY_COUNT,
                    MAX_COMMAND_BYTES),
                false)
            : refusalCause != null
                ? RedisRequest.Rejected.createRefusal(refusalCause)
                : transactions.createRequest(words));
    words = new ArrayList<>();
  }

  private boolean decodeWord(ByteBuf input) {
    if (wordLength == INCOMPLETE) {
      wordLength = readHeader(input, '$');
      if (wordLength == INCOMPLETE) {
        return false;
      }
      commandBytes += wordLength;
      oversized |= commandBytes > MAX_COMMAND_BYTES;
    }
    if (refusalCause == null && (hasArguments || wordLength > MAX_UNCHARGED_BYTES)) {
      refusalCause = refusalCauses.get();
    }
    boolean skips = oversized || refusalCause != null;
    if (skips) {
      int skippedBytes = Math.min(wordLength, input.readableBytes());
      input.skipBytes(skippedBytes);
      wordLength -= skippedBytes;
      words.clear();
      onInputSkipped.run();
    }
    if (input.readableBytes() < wordLength + 2) {
      return false;
    }
    if (!skips) {
      words.add(ByteBufUtil.getBytes(input, input.readerIndex(), wordLength));
    }
    if (input.skipBytes(wordLength).readShort() != CRLF) {
      throw new CorruptedFrameException("expected CRLF after a bulk string");
    }
    wordLength = INCOMPLETE;
    return true;
  }

  /** Reads a type byte, a decimal length and CRLF. Returns the length or {@link #INCOMPLETE}. */
  private int readHeader(ByteBuf input, char type) {
    int lineLength = findLine(input, MAX_HEADER_BYTES, "length header");
    if (lineLength == INCOMPLETE) {
      return INCOMPLETE;
    }
    int digitCount = lineLength - 3;
    boolean valid = digitCount > 0 && input.readByte() == type;
    int length = 0;
    for (int index = 0; valid && index < digitCount; index++) {
      int digit = input.readByte() - '0';
      valid = digit >= 0 && digit <= 9;
      length = length * 10 + digit;
    }
    if (!valid || input.readShort() != CRLF) {
      throw new CorruptedFrameException("expected '" + type + "', a non-negative length and CRLF");
    }
    return length;
  }

  private void decodeInline(ByteBuf input, List<Object> output) {
    int lineLength = findLine(input, MAX_INLINE_BYTES, "inline command");
    if (lineLength == INCOMPLETE) {
      return;
    }
    byte[] line = new byte[lineLength];
    input.readBytes(line);
    List<byte[]> inlineWords = InlineParser.splitWords(line);
    // A web page can make a browser send HTTP to any port, with commands in the body.
    if (isHttpLine(inlineWords)) {
      throw new CorruptedFrameException("received an HTTP request on the Redis port");
    }
    if (!inlineWords.isEmpty()) {
      output.add(transactions.createRequest(inlineWords));
    }
  }

  private static boolean isHttpLine(List<byte[]> words) {
    return (words.size() == 3 && new String(words.get(2), US_ASCII).startsWith("HTTP/"))
        || (!words.isEmpty() && Invocation.toKeyword(words.getFirst()).equals("HOST:"));
  }

  private void skipLine(ByteBuf input, List<Object> output) {
    int length = input.bytesBefore((byte) '\n');
    skipsLine = length < 0;
    input.skipBytes(skipsLine ? input.readableBytes() : length + 1);
    onInputSkipped.run();
    if (!skipsLine) {
      output.add(RedisRequest.Rejected.createRefusal(requireNonNull(refusalCause)));
    }
  }

  /** Returns the length of the next line with its LF, and scans no byte twice. */
  private int findLine(ByteBuf input, int maxBytes, String description) {
    int start = input.readerIndex();
    int limit = Math.min(input.readableBytes(), maxBytes);
    int end = input.indexOf(start + scannedBytes, start + limit, (byte) '\n');
    if (end < 0 && limit == maxBytes) {
      throw new CorruptedFrameException(description + " exceeds " + maxBytes + " bytes");
    }
    scannedBytes = end < 0 ? limit : 0;
    return end < 0 ? INCOMPLETE : end - start + 1;
  }
}
