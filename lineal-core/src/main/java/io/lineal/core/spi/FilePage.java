package io.lineal.core.spi;

import io.lineal.protocol.ScanPage;
import java.util.List;

/** The result of {@link RecordStore#scanFiles}. {@code entries} may be empty at any position. */
public record FilePage(List<ScanPage.Entry> entries, FilePosition next) {}
