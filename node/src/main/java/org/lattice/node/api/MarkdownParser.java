package org.lattice.node.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.commonmark.ext.gfm.strikethrough.StrikethroughExtension;
import org.commonmark.node.CustomNode;
import org.commonmark.node.Node;
import org.commonmark.parser.Parser;
import org.commonmark.parser.beta.InlineContentParser;
import org.commonmark.parser.beta.InlineContentParserFactory;
import org.commonmark.parser.beta.InlineParserState;
import org.commonmark.parser.beta.LinkResult;
import org.commonmark.parser.beta.ParsedInline;
import org.commonmark.parser.beta.Position;
import org.jspecify.annotations.Nullable;
import org.lattice.node.http.HttpException;

/**
 * Parses one request's CommonMark, in time that grows with its length. The library goes back over
 * the text at each closing bracket or mark, which for odd texts takes a minute. So what it passes
 * is counted, and too much refuses the request.
 */
final class MarkdownParser {
  private static final int MOST_NESTING = 40;
  private static final int MOST_PASSES = 32;

  private final List<Toll> tolls = new ArrayList<>();
  private long charactersLeft = 1 << 20;

  private final Parser parser =
      Parser.builder()
          .extensions(List.of(StrikethroughExtension.builder().requireTwoTildes(true).build()))
          .maxOpenBlockParsers(MOST_NESTING)
          .maxInlineNesting(MOST_NESTING)
          .customInlineContentParserFactory(new TollSetter())
          .linkProcessor(
              (link, scanner, _) -> {
                pass(link.text(scanner).length());
                return LinkResult.none();
              })
          .build();

  Node parse(String markdown) {
    Lines.checkSize(markdown.length());
    charactersLeft += (long) MOST_PASSES * markdown.length();
    Node document = parser.parse(markdown.replaceFirst("^\uFEFF", ""));
    tolls.forEach(Node::unlink);
    tolls.clear();
    return document;
  }

  private void pass(int characters) {
    charactersLeft -= characters;
    if (charactersLeft < 0) {
      throw HttpException.badRequest(
          "The Markdown has too many nested or unpaired [, * or _. Send that part as code.");
    }
  }

  /** An empty node, which charges for the text before it whenever the library walks past. */
  private final class Toll extends CustomNode {
    private final int characters;

    Toll(int characters) {
      this.characters = characters;
    }

    @Override
    public @Nullable Node getNext() {
      pass(characters);
      return super.getNext();
    }
  }

  /**
   * Puts a toll before each run of marks, at which the library then asks again. Each paragraph has
   * its own.
   */
  private final class TollSetter implements InlineContentParserFactory, InlineContentParser {
    private @Nullable Position last;
    private boolean isSet;

    @Override
    public Set<Character> getTriggerCharacters() {
      return Set.of('*', '_', '~');
    }

    @Override
    public InlineContentParser create() {
      return new TollSetter();
    }

    @Override
    public @Nullable ParsedInline tryParse(InlineParserState state) {
      Position here = state.scanner().position();
      last = last == null ? here : last;
      isSet = !isSet;
      if (!isSet) {
        return ParsedInline.none();
      }
      tolls.add(new Toll(state.scanner().getSource(last, here).getContent().length()));
      last = here;
      return ParsedInline.of(tolls.getLast(), here);
    }
  }
}
