package io.lineal.frontend.redis;

import io.lineal.frontend.redis.CommandTable.Command;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * go-redis sends a whole pipeline again if its first command gets {@code TRYAGAIN}. This decides
 * whether that could apply a write twice.
 */
final class PipelineResend {
  /** Bounds the work for one refusal. */
  private static final int MAX_INSPECTED_COUNT = 2048;

  private PipelineResend() {}

  /**
   * Returns false if no write of {@code pipeline} runs once its first command has been refused. A
   * write that shares a key with a refused command is refused too ({@link RefusedWrites}).
   */
  static boolean mayRepeatWrite(Iterator<RedisRequest> pipeline, CommandTable commands) {
    Set<ByteBuffer> refusedKeys = new HashSet<>();
    for (int index = 0; pipeline.hasNext(); index++) {
      if (index == MAX_INSPECTED_COUNT) {
        return true;
      }
      if (pipeline.next() instanceof RedisRequest.Command(List<byte[]> words)) {
        Command command = commands.findCommand(Invocation.toKeyword(words.getFirst()));
        if (command != null
            && command.acceptsWordCount(words.size())
            && (index == 0 || command.write())) {
          List<ByteBuffer> keys =
              command.keys().selectWords(words).stream().map(ByteBuffer::wrap).toList();
          if (index > 0 && keys.stream().noneMatch(refusedKeys::contains)) {
            return true;
          }
          refusedKeys.addAll(keys);
        }
      }
    }
    return false;
  }
}
