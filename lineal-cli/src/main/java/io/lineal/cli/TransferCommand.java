package io.lineal.cli;

import io.lineal.server.process.JvmOptions;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The file and format that import and export share. */
abstract class TransferCommand extends ClientCommand implements JvmOptionsProvider {
  enum Format {
    JSONL,
    CSV,
    TSV
  }

  @Parameters(paramLabel = "FILE", description = "The file, or - for the standard stream.")
  String fileName;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "jsonl, csv or tsv. Default: by the file name's extension, else jsonl.")
  private @Nullable Format format;

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description = "The CSV delimiter. Default: a tab for tsv; else the header's, or a comma.")
  @Nullable Character delimiter;

  final boolean isStandardStream() {
    return fileName.equals("-");
  }

  final Format getFormat() {
    if (format != null) {
      return format;
    }
    String name = fileName.toLowerCase(Locale.ROOT);
    if (name.endsWith(".csv")) {
      return Format.CSV;
    }
    return name.endsWith(".tsv") ? Format.TSV : Format.JSONL;
  }

  final char getDelimiter() {
    if (delimiter != null) {
      return delimiter;
    }
    return getFormat() == Format.TSV ? '\t' : ',';
  }

  @Override
  public List<String> getJvmOptions() {
    return JvmOptions.forTransfer();
  }
}
