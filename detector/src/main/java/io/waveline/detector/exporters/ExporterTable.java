package io.waveline.detector.exporters;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The models by switch index. Most switches have one, so they are kept in an array. */
final class ExporterTable {
  interface Visitor {
    void visitModel(int device, ExporterModel model);
  }

  private @Nullable ExporterModel[] models = {};
  private int size;

  @Nullable ExporterModel get(int device) {
    return device < models.length ? models[device] : null;
  }

  ExporterModel getOrCreate(int device) {
    ExporterModel model = get(device);
    if (model == null) {
      model = new ExporterModel();
      put(device, model);
    }
    return model;
  }

  /** A null {@code model} removes the entry, which a visitor may do. */
  void put(int device, @Nullable ExporterModel model) {
    if (device >= models.length) {
      models = Arrays.copyOf(models, Math.max(device + 1, 2 * models.length));
    }
    size += (model == null ? 0 : 1) - (models[device] == null ? 0 : 1);
    models[device] = model;
  }

  int size() {
    return size;
  }

  /** Visits the models in ascending order of switch. */
  void forEach(Visitor visitor) {
    for (int device = 0; device < models.length; device++) {
      ExporterModel model = models[device];
      if (model != null) {
        visitor.visitModel(device, model);
      }
    }
  }

  List<ExporterModel> values() {
    List<ExporterModel> values = new ArrayList<>(size);
    forEach((_, model) -> values.add(model));
    return values;
  }
}
