package io.lineal.peers.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

class RespTest {
  @Property(seed = "1", tries = 100)
  void readsAnArrayOnlyOnceItIsComplete(@ForAll @Size(max = 8) List<byte[]> values) {
    ByteBuf encoding = Unpooled.buffer();
    Resp.writeCommand(encoding, values);
    for (int length = 0; length < encoding.writerIndex(); length++) {
      ByteBuf prefix = encoding.slice(0, length);
      assertThat(Resp.readReply(prefix)).isNull();
      assertThat(prefix.readerIndex()).isZero();
    }
    assertThat(Resp.readReply(encoding)).usingRecursiveComparison().isEqualTo(values);
    assertThat(encoding.readableBytes()).isZero();
  }

  @Example
  void readsIntegersAndErrors() {
    ByteBuf input = Unpooled.copiedBuffer("*2\r\n:0\r\n:4294967296\r\n-NOSCRIPT\r\n", UTF_8);
    assertThat(Resp.readReply(input)).isEqualTo(List.of(0L, 1L << 32));
    assertThat(Resp.readReply(input)).isEqualTo(new Resp.ErrorReply("NOSCRIPT"));
  }

  @Example
  void readsNilStrings() {
    ByteBuf input = Unpooled.copiedBuffer("*2\r\n$-1\r\n:1\r\n", UTF_8);
    assertThat(Resp.readReply(input)).isEqualTo(List.of(Resp.NIL, 1L));
  }

  @Example
  void refusesANullArray() {
    assertThatThrownBy(() -> Resp.readReply(Unpooled.copiedBuffer("*-1\r\n", UTF_8)))
        .isInstanceOf(DecoderException.class);
  }
}
